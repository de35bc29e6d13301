package follower_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/test/testcluster"
)

// outsideMarker is in everything that the follower must not receive. insideMarker is in values of its scope, and
// proves that the search sees through the compression.
const outsideMarker, insideMarker = "zq7outside", "zq7inside"

// startRecordingProxy returns the address of a reverse proxy of upstream, and a function that closes it and
// returns the body of each response.
func startRecordingProxy(t *testing.T, upstream string) (address string, stop func() []*bytes.Buffer) {
	var mutex sync.Mutex
	var bodies []*bytes.Buffer
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: upstream})
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy.ModifyResponse = func(response *http.Response) error {
		mutex.Lock()
		defer mutex.Unlock()
		bodies = append(bodies, &bytes.Buffer{})
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(response.Body, bodies[len(bodies)-1]), response.Body}
		return nil
	}
	server := httptest.NewServer(proxy)
	stop = sync.OnceValue(func() []*bytes.Buffer {
		server.CloseClientConnections()
		server.Close()
		return bodies
	})
	t.Cleanup(func() { stop() })
	return server.Listener.Addr().String(), stop
}

// expandData returns data, followed by what each zstd stream at any offset in it decompresses to.
func expandData(t *testing.T, data []byte) []byte {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	testutil.RequireNoError(t, err)
	defer decoder.Close()
	expanded, magic := bytes.NewBuffer(bytes.Clone(data)), []byte{0x28, 0xb5, 0x2f, 0xfd}
	for offset := bytes.Index(data, magic); offset >= 0; offset = bytes.Index(data, magic) {
		testutil.RequireNoError(t, decoder.Reset(bytes.NewReader(data[offset:])))
		_, _ = io.Copy(expanded, decoder) // It fails at the bytes after the stream.
		data = data[offset+1:]
	}
	return expanded.Bytes()
}

// plantData writes both markers in every way that the product has.
func plantData(t *testing.T, cluster *testcluster.Cluster, round string) (outsideSecret string) {
	outside := outsideMarker + round + "/"
	cluster.RequireCommit("put", outside+"a", outsideMarker, "--ttl", "1h") // The rule set hides it.
	for _, prefix := range []string{outside, "shop/" + round + "/"} {
		for version := range 2 { // The second makes undo records of the first.
			marker := map[bool]string{true: outsideMarker, false: insideMarker}[prefix == outside]
			cluster.WriteFile("rules.json", fmt.Sprintf(`{"a": "%s %d"}`, marker, version))
			cluster.RequireCommit("apply", "--prefix", prefix, "rules.json", "--message", outsideMarker)
		}
	}
	cluster.RequireSuccess("guard", "set", "--prefix", outside+"guarded/", "--exact-keys")
	cluster.RequireSuccess("freeze", "--prefix", outside+"frozen/", "--reason", outsideMarker)
	setSitePrefixes(cluster, outsideMarker+round, outside)
	createToken(cluster, outsideMarker+"-join"+round, "--join", outsideMarker+round)
	createToken(cluster, "both"+round, "--read", outside, "--write", "shop/")
	outsideSecret = createToken(cluster, outsideMarker+round, "--write", outside)
	if reply := sendRedisCommand(t, cluster.Nodes[0], outsideSecret, "SADD "+outside+"set m"); reply != ":1\r\n" {
		t.Fatalf("SADD = %q", reply)
	}

	// One staged transaction has values on both sides that span blocks, and a deletion whose bounds are outside.
	buildValue := func(marker string) string {
		var value strings.Builder
		for value.Len() < 600<<10 {
			value.WriteString(marker + rand.Text())
		}
		return value.String()
	}
	insideValue := buildValue(insideMarker)
	body := fmt.Sprintf(`{"request_id": %[1]q, "message": %[1]q, "ops": [
		{"op": "delete_range", "key": "shop/z", "end": "t%[1]s"}, {"op": "put", "key": "a%[1]s", "value": %[2]q},
		{"op": "put", "key": "shop/large", "value": %[3]q}, {"op": "put", "key": "u%[1]s", "value": %[2]q}]}`,
		outsideMarker+round, buildValue(outsideMarker), insideValue)
	if status, answer := postRequest(t, cluster, cluster.AdminToken, "/v1/txn", body); status != http.StatusOK {
		t.Fatalf("the transaction has failed: %s", answer)
	}
	return outsideSecret
}

// postRequest sends body to the first voter.
func postRequest(t *testing.T, cluster *testcluster.Cluster, token, path, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Nodes[0].HTTP+path,
		strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return response.StatusCode, string(content)
}

func TestScopedTokenGetsNoChunkAndNoScan(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	index := cluster.RequireCommit("put", outsideMarker, outsideMarker)
	setSitePrefixes(cluster, "shop", "shop/")
	token := createToken(cluster, "tills", "--join", "shop")
	for _, method := range []string{follower.MethodChunks, follower.MethodCheckpoint} {
		if status, answer := postRequest(t, cluster, token, follower.PathPrefix+method,
			`{"chunks": []}`); status != http.StatusForbidden {
			t.Errorf("a request of method %s = %d %q", method, status, answer)
		}
	}
	for _, method := range []string{"scan", "scan_values", "status"} {
		body := fmt.Sprintf(`{"method": %q, "index": %s, "limit": 10}`, method, index)
		if _, answer := postRequest(t, cluster, token, follower.PathPrefix+follower.MethodFleet,
			body); !strings.Contains(answer, "not_stored") {
			t.Errorf("%s = %q", method, answer)
		}
	}
}

func TestNoDataOutsideTheScopeReachesAFollower(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	address, stopProxy := startRecordingProxy(t, cluster.Nodes[0].HTTP)
	forbidden := []string{outsideMarker, system.HashSecret(plantData(t, cluster, "snapshot"))}
	scoped := startScopedFollower(t, cluster, address, "shop/")
	forbidden = append(forbidden, system.HashSecret(plantData(t, cluster, "log")))
	waitForValue(t, scoped, "shop/large", cluster.RequireCommit("put", "shop/last", "1"),
		cluster.RequireSuccess("get", "shop/large"))
	if count := getStatus(t, scoped).SnapshotsInstalled; count != 1 {
		t.Errorf("%d snapshots, expected the second round in the log", count)
	}
	scoped.Stop()

	var stream, files []byte
	for _, body := range stopProxy() {
		stream = append(stream, body.Bytes()...)
		var compressed []byte
		for frame, err := follower.ReadFrame(body); err == nil; frame, err = follower.ReadFrame(body) {
			if frame.Kind == follower.FrameCompressed {
				compressed = append(compressed, frame.Payload...)
			}
		}
		stream = append(stream, expandData(t, compressed)...)
	}
	testutil.RequireNoError(t, filepath.WalkDir(filepath.Dir(scoped.DataDirectory),
		func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			files = append(files, expandData(t, content)...)
			return err
		}))
	for name, data := range map[string][]byte{"stream": stream, "files": files} {
		if count := bytes.Count(data, []byte(insideMarker)); count < 30_000 {
			t.Errorf("the %s show the inside marker %d times, expected those of both large values", name, count)
		}
		for _, text := range forbidden {
			if offset := bytes.Index(data, []byte(text)); offset >= 0 {
				t.Errorf("%s: %q", name, data[max(offset-60, 0):min(offset+100, len(data))])
			}
		}
	}
}
