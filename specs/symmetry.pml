/*
 * The 3 replicas are interchangeable, so keeping them sorted merges up to 6 equivalent states.
 * The model defines `replicas`, GET_SORT_KEY(entry), and SWAP_FIELDS as a SWAP of every field.
 */

hidden short swapped;

#define SWAP(field) \
  swapped = replicas[left].field; replicas[left].field = replicas[right].field; replicas[right].field = swapped

inline sort_pair(left, right) {
  WHEN(GET_SORT_KEY(replicas[left]) > GET_SORT_KEY(replicas[right]), SWAP_FIELDS)
}

inline sort_replicas() {
  sort_pair(0, 1);
  sort_pair(1, 2);
  sort_pair(0, 1)
}
