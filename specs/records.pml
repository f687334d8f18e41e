/*
 * A log of up to 4 records is a decimal number with one digit for each record: that record's epoch.
 * 113 is two records of epoch 1 and one of epoch 3. An epoch has one writer, so this identifies the records.
 */

#define GET_LENGTH(log) (((log) > 0) + ((log) > 9) + ((log) > 99) + ((log) > 999))
#define POWER_OF_TEN(exponent) ((exponent) <= 0 -> 1 : \
  ((exponent) == 1 -> 10 : ((exponent) == 2 -> 100 : ((exponent) == 3 -> 1000 : 10000))))
#define GET_PREFIX(log, length) ((log) / POWER_OF_TEN(GET_LENGTH(log) - (length)))
#define HAS_PREFIX(log, prefix) (GET_PREFIX(log, GET_LENGTH(prefix)) == (prefix))
#define ADD_RECORD(log, epoch) ((log) * 10 + (epoch))
#define GET_LAST_EPOCH(log) ((log) % 10)
/* Ordered by (epoch, sequence). */
#define GET_LAST_POSITION(log) (GET_LAST_EPOCH(log) * 10 + GET_LENGTH(log))
