package mapped

import (
	"runtime"
	"sync/atomic"
)

// maxMappingGrowth is how many files are mapped between two collections. It is well below Linux's limit of 65,530.
const maxMappingGrowth = 8192

var fileMappingCount atomic.Int64

// countFileMapping collects garbage from time to time. The collector's own pace follows the heap, in
// which a mapping takes only a few bytes.
func countFileMapping() {
	if fileMappingCount.Add(1)%maxMappingGrowth == 0 {
		runtime.GC()
	}
}
