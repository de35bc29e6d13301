package capacity

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestQuotaIsTheLeastOfAllEnclosingGroups(t *testing.T) {
	for _, test := range []struct {
		membership string
		files      map[string]string
		expected   float64
	}{
		{"0::/a/b\n", map[string]string{"a/cpu.max": "50000 100000\n", "a/b/cpu.max": "max 100000\n"}, 0.5},
		{"0::/\n", map[string]string{"cpu.max": "max 100000\n"}, math.Inf(1)},
		{"3:cpuset:/\n2:cpu,cpuacct:/host/path\n",
			map[string]string{"cpu/cpu.cfs_quota_us": "25000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0.25},
		{"1:cpu:/\n",
			map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		root := t.TempDir()
		test.files["../../../proc/self/cgroup"] = test.membership
		for name, content := range test.files {
			path := filepath.Join(root, "sys/fs/cgroup", name)
			testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
		if actual := readQuota(root); actual != test.expected {
			t.Errorf("%v: quota = %g, expected %g", test.files, actual, test.expected)
		}
	}
}

func TestQuotaBoundsOnlyTheSpareWithinIt(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		start := time.Now()
		meter := Meter{
			readQuota:    func() float64 { return 0.5 },
			readUsedTime: func() time.Duration { return time.Since(start) / 8 },
		}
		go meter.sampleIdleTime(t.Context(), func() time.Duration { return time.Hour + 8*time.Since(start) })
		time.Sleep(time.Second - time.Millisecond)
		if spare := meter.GetSpare(); spare.Recent != 8 || spare.Sustained < 1 {
			t.Errorf("the host's spare = %+v, expected 8 and at least 1", spare)
		}
		spare, coreCount := meter.GetSpareWithinQuota()
		if spare.Recent != 0.75 || spare.Sustained > 1 || coreCount != 1 {
			t.Errorf("spare = %+v of %g cores, expected 0.75 of 1", spare, coreCount)
		}
	})
}
