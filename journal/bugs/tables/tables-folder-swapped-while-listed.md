# A table's folder that was swapped by a rename gave a mix of both versions, or a part of one
Kind: wrong. State: fixed.

**Found by** a tester of the connectors.

**Showed.** Under 60 swaps of a symbolic link, 6 of 1,940 answers had rows of both versions. With two `mv`s, 18 of 200 rows were a complete answer.

**Cause.** A disk is walked by path, and a folder that had just gone was taken for an empty one.

**Fix.** A listing counts only if the same folder had the name before and after it. Otherwise it is made again. That holds for each folder within it, as a tester of the first fix showed that it must. Between two `mv`s a partition is simply absent.

**Cost.** Four more `stat` calls for each folder on a disk.

**Test.** `crates/store/src/disk.rs::a_folder_that_is_swapped_while_it_is_listed_is_listed_again`, `::a_partition_that_is_swapped_while_it_is_walked_is_walked_again`
