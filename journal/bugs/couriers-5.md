# couriers-5: an import of a rotated log charged a dead address's errors to its next tenant

**Found by** a tester, as couriers-5, before the change was released.

**Showed.** From the rotation on, the next tenant had 300 errors and was a root.

**Cause.** Each file had its own answers.

**Fix.** A backend that has not answered in its own file takes the latest earlier answer that ends any other file of the command. That is looked up as batches are read, so files are still parsed side by side, in any order. Files that are imported by separate commands still know nothing of each other.

**Test.** `TestARotatedLogHasTheSilencesOfOneFile`.
