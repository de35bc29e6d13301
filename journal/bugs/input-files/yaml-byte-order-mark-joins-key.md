# A byte-order mark in concatenated YAML became part of a key

**Found by** an independent tester (a model), as a lead that a test confirmed.

**How it showed.** After `cat a.yaml b.yaml`, the first key of the second file was stored with an invisible character, so no lookup found it.

**Cause.** Only the formats that are read line by line removed a mark at the start of a later line.

**Fix.** YAML does too. A second tester (a model) showed that the first fix missed a doubled mark, which an empty file leaves, and one after a lone CR. The formats that are read line by line also kept a doubled one.

**Tests.** `TestConcatenatedYAMLFilesLoseTheirByteOrderMarks` and `FuzzScanLines`.
