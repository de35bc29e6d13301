package objectstore

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func putText(t *testing.T, objects Store, name, text string) {
	testutil.RequireNoError(t, objects.Put(t.Context(), name, strings.NewReader(text), int64(len(text))))
}

func listNames(t *testing.T, objects Store, startAfter string) (names []string) {
	for name, err := range objects.List(t.Context(), "log", startAfter) {
		testutil.RequireNoError(t, err)
		names = append(names, name)
	}
	return names
}

func TestDirectoryListsInOrder(t *testing.T) {
	objects, names := directoryStore{root: t.TempDir()}, []string{"log/1/a", "log/1/b", "log/2/a", "log/3/a"}
	testutil.RequireNoError(t, objects.Prepare(t.Context()))
	for _, name := range slices.Backward(append(names, "other/a")) {
		putText(t, objects, name, name)
	}
	if objects.Put(t.Context(), "log/3/short", strings.NewReader("12"), 3) == nil {
		t.Error("a Put succeeds with too few bytes")
	}
	for i, startAfter := range []string{"", "log/1/a", "log/1/c", "log/2/a", "log/4"} {
		if actual := listNames(t, objects, startAfter); !slices.Equal(actual, names[i:]) {
			t.Errorf("the names after %q are %q, expected %q", startAfter, actual, names[i:])
		}
	}
	testutil.RequireNoError(t, objects.Delete(t.Context(), []string{"log/2/a", "log/2/a", "log/1/a"}))
	if actual := listNames(t, objects, ""); !slices.Equal(actual, []string{"log/1/b", "log/3/a"}) {
		t.Errorf("the remaining names are %q", actual)
	}
}

func TestPowerLossKeepsAnObjectWholeOrAbsent(t *testing.T) {
	const name, text = "log/1/a", "content"
	disk := powerloss.NewDisk(t)
	objects := directoryStore{filepath.Join(disk.Root, "archive")}
	snapshots := disk.RecordSyncs(func() {
		testutil.RequireNoError(t, objects.Prepare(t.Context()))
		putText(t, objects, name, text)
	})
	for i, snapshot := range append(snapshots, disk.TakeSnapshot()) {
		for image := range snapshot.ScanImages(t, rand.New(rand.NewPCG(1, 0)), 4) {
			content, err := directoryStore{filepath.Join(image, "archive")}.Open(t.Context(), name, 0, 100)
			if err != nil && i < len(snapshots) {
				continue
			}
			testutil.RequireNoError(t, err)
			if actual, _ := io.ReadAll(content); string(actual) != text {
				t.Errorf("after sync %d the object is %q, expected %q", i, actual, text)
			}
			content.Close()
		}
	}
}

func clearAWSEnvironment(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for _, name := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} { // A profile may name a server.
		t.Setenv(name, filepath.Join(t.TempDir(), "missing"))
	}
}

// Open performs no request, so this test contacts no server.
func TestBucketHasNoDefaultEndpointOrCredentials(t *testing.T) {
	clearAWSEnvironment(t)
	for endpoint, expected := range map[string]string{
		"": "AWS_ENDPOINT_URL", "127.0.0.1:1": "AWS_ENDPOINT_URL", "http://127.0.0.1:1/bucket": "without a path",
		"http://127.0.0.1:1": "AWS_ACCESS_KEY_ID",
	} {
		t.Setenv("AWS_ENDPOINT_URL", endpoint)
		if _, err := Open("s3://bucket/path"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the endpoint %q gives the error %v, expected one with %q", endpoint, err, expected)
		}
	}
	if _, err := Open("gs://bucket"); err == nil {
		t.Error("another scheme is taken for a directory")
	}
}
