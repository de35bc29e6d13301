package mapped

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestAvailableMemoryIsTheTightestLimit(t *testing.T) {
	files := fstest.MapFS{
		"proc/meminfo":     {Data: []byte("MemTotal:  9000 kB\nMemAvailable:    8000 kB\n")},
		"proc/self/cgroup": {Data: []byte("1:cpu:/other\n4:memory:/old\n0::/system/epilog\n")},
	}
	for _, step := range []struct {
		path, content string
		expected      int64
	}{
		{"sys/fs/cgroup/system/epilog/memory.max", "max\n", 8000 << 10},
		{"sys/fs/cgroup/memory.max", "7000000\n", 7_000_000},
		{"sys/fs/cgroup/system/epilog/memory.high", "6000000\n", 6_000_000},
		{"sys/fs/cgroup/system/memory.max", "5000000\n", 5_000_000},
		{"sys/fs/cgroup/system/memory.stat", "anon_thp 1\nanon 2000000\n", 3_000_000},
		{"sys/fs/cgroup/memory/old/memory.limit_in_bytes", "2500000\n", 2_500_000},
		{"sys/fs/cgroup/memory/old/memory.stat", "rss 1\ntotal_rss 500000\n", 2_000_000},
	} {
		files[step.path] = &fstest.MapFile{Data: []byte(step.content)}
		root := t.TempDir()
		if err := os.CopyFS(root, files); err != nil {
			t.Fatal(err)
		}
		if actual := readAvailableMemory(root); actual != step.expected {
			t.Errorf("with %s: %d bytes, expected %d", step.path, actual, step.expected)
		}
	}
}
