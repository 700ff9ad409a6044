# In a bucket, a folder named like `2024.parquet` or `source=a.csv` kept its table from being read
Kind: promise. State: fixed.

**Found by** a tester of the connectors.

**Showed.** pyarrow puts an empty object for each folder. The query failed with `CORRUPT_FILE` or `NOT_SUPPORTED`.

**Cause.** The store's library strips the last slash of a key, and the name's ending was judged first.

**Fix.** An empty object with others below it is a folder. One with none cannot be told from a file that was cut short.
The first fix left out a real file of the marker's name too, as a tester found.

**Test.** `crates/formats/src/folder/listing.rs::the_marker_of_a_folder_is_no_file_whatever_its_name_ends_in`
