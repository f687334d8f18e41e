/* Included by every model. check.py runs one search for each name in GUARD() and COVER(). */

#ifndef REMOVED_GUARD
#define REMOVED_GUARD 0
#endif
#ifndef COVER_TARGET
#define COVER_TARGET 0
#endif

/* True, unless this search removes the rule `name` to show that it is necessary. */
#define GUARD(name) (REMOVED_GUARD != name)
/* Fails, only in the search for `name`, to show that `condition` is reachable. */
#define COVER(name, condition) assert(!(COVER_TARGET == name && (condition)))

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define DECREMENT(timer) timer = MAX(timer, 1) - 1
#define WHEN(condition, statements) if :: condition -> statements :: else fi
