package priority

import (
	"testing"

	"golang.org/x/sys/unix"
)

func readNiceValue(threadID int) int {
	inverted, _ := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - inverted
}

func TestOnlyTheWorkHasLowPriority(t *testing.T) {
	usual := readNiceValue(0)
	for range 200 {
		var own int
		started := make(chan int, 1)
		RunInBackground(func() {
			own = readNiceValue(0)
			go func() { started <- readNiceValue(0) }()
		})
		if expected := min(usual+niceIncrement, 19); own != expected {
			t.Fatalf("nice value of the work = %d, expected %d", own, expected)
		}
		actual := [...]int{<-started, readNiceValue(0), readNiceValue(unix.Getpid())}
		if actual != [...]int{usual, usual, usual} {
			t.Fatalf("nice values of a new goroutine, the caller and the process = %v, expected %d", actual, usual)
		}
	}
}
