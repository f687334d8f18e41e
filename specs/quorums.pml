/* The memberships of the replacement of server 0 by server 3. A set of servers is a bit mask. */

#define SERVER_COUNT 4
#define NEW_SERVER 3

/* Membership numbers. The models never set FINAL on a server, which would only reject more requests. */
#define INITIAL 1  /* {0, 1, 2} */
#define JOINT 2    /* {0, 1, 2} and {1, 2, 3} */
#define FINAL 3    /* {1, 2, 3}, or {0, 1, 2} after a rollback */

/* The contents of etcd. */
byte stored_membership = INITIAL;
bit is_rolled_back;

#define HAS_OLD_MAJORITY(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) >= 2)
#define HAS_NEW_MAJORITY(mask) (HAS_BIT(mask, 1) + HAS_BIT(mask, 2) + HAS_BIT(mask, 3) >= 2)
#define HAS_OLD_MEMBERS(number) (number != FINAL || is_rolled_back)
#define HAS_NEW_MEMBERS(number) (number == JOINT || (number == FINAL && !is_rolled_back))
#define HAS_QUORUM(number, mask) ((!HAS_OLD_MEMBERS(number) || HAS_OLD_MAJORITY(mask)) && \
                                  (!HAS_NEW_MEMBERS(number) || HAS_NEW_MAJORITY(mask)))
#define LISTS_SERVER(number, index) \
  ((index != 0 || HAS_OLD_MEMBERS(number)) && (index != NEW_SERVER || HAS_NEW_MEMBERS(number)))
