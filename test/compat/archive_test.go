package compat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/archivetest"
	"github.com/hulvane/epilog/test/testcluster"
)

const accessKeyID, secretAccessKey = "test-key", "test-secret"

// startSeaweedFS runs an S3 server on loopback with the bucket "epilog", and returns the environment that names it.
func startSeaweedFS(t *testing.T) (environment map[string]string) {
	directory, port := t.TempDir(), testcluster.ReservePorts(t)
	identities := filepath.Join(directory, "identities.json")
	testutil.RequireNoError(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		accessKeyID, secretAccessKey), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.preStopSeconds=0", "-s3",
		"-s3.config=" + identities, "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(directory, "s"),
		"-filer.localSocket=" + filepath.Join(directory, "f"),
	}
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port+2*i),
			fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	startProgram(t, nil, "weed", arguments...)
	address := testcluster.FormatAddress(port)
	connection, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), MaxRetries: 1,
	})
	testutil.RequireNoError(t, err)
	testcluster.WaitUntil(t, "SeaweedFS stores an object", func() bool {
		_ = connection.MakeBucket(t.Context(), "epilog", minio.MakeBucketOptions{})
		_, err := connection.PutObject(t.Context(), "epilog", "probe", bytes.NewReader(make([]byte, 1<<16)), 1<<16,
			minio.PutObjectOptions{})
		return err == nil
	})
	return map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_ACCESS_KEY_ID": accessKeyID,
		"AWS_SECRET_ACCESS_KEY": secretAccessKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1",
	}
}

// The subtests share a server, which may take 15 s to store its first objects.
func TestArchiveInS3(t *testing.T) {
	t.Parallel()
	var environment []string
	for name, value := range startSeaweedFS(t) {
		// t.Setenv would forbid t.Parallel, and no other test reads these variables.
		testutil.RequireNoError(t, os.Setenv(name, value))
		environment = append(environment, name+"="+value)
	}
	t.Run("drill", func(t *testing.T) { archivetest.Start(t, 3, "s3://epilog/a b/production/", environment...).Run() })
	t.Run("objects", testBucketObjects)
}

// testBucketObjects covers what the drill is too small for: uploads in parts, listings in pages, and deletions.
func testBucketObjects(t *testing.T) {
	ctx := t.Context()
	objects, err := objectstore.Open("s3://epilog/objects")
	testutil.RequireNoError(t, err)
	large := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	interrupted := io.MultiReader(bytes.NewReader(large[:18<<20]), iotest.ErrReader(errors.New("interrupted")))
	if objects.Put(ctx, "large", interrupted, int64(len(large))) == nil {
		t.Error("an interrupted upload succeeds")
	} else if _, err := objects.Open(ctx, "large", 0, 1); !errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("reading an interrupted upload gives the error %v, expected ErrNotFound", err)
	}
	testutil.RequireNoError(t, objects.Put(ctx, "large", io.MultiReader(bytes.NewReader(large)), int64(len(large))))
	content, err := objects.Open(ctx, "large", 15<<20, 2<<20)
	testutil.RequireNoError(t, err)
	defer content.Close()
	if actual, err := io.ReadAll(content); !bytes.Equal(actual, large[15<<20:17<<20]) {
		t.Errorf("a range across two parts has %d other bytes, error %v", len(actual), err)
	}

	var names []string
	for i := range 1100 {
		names = append(names, fmt.Sprintf("log/%02d/%04d", i/500*2, i))
		testutil.RequireNoError(t, objects.Put(ctx, names[i], bytes.NewReader(nil), 0))
	}
	requireNames := func(startAfter string, expected []string) {
		var actual []string
		for name, err := range objects.List(ctx, "log", startAfter) {
			testutil.RequireNoError(t, err)
			actual = append(actual, name)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%d names follow %q, expected %d", len(actual), startAfter, len(expected))
		}
	}
	requireNames("", names)
	requireNames(names[20]+"~", names[21:])
	requireNames(names[499]+"~", names[500:])
	requireNames(names[700]+"~", names[701:])
	requireNames("log/01/9999", names[500:])
	testutil.RequireNoError(t, objects.Delete(ctx, append(slices.Clone(names[:1050]), "log/absent")))
	requireNames("", names[1050:])
}
