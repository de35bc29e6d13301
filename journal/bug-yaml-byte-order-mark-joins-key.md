# A byte-order mark in concatenated YAML became part of a key

**Found by** an independent tester (a model), as a lead that a test confirmed.

**How it showed.** After `cat a.yaml b.yaml`, the first key of the second file was stored with an invisible character, so no lookup found it.

**Cause.** Only the formats that are read line by line removed a mark at the start of a later line.

**Fix.** YAML does too.

**Test.** `TestConcatenatedYAMLFilesLoseTheirByteOrderMarks`.
