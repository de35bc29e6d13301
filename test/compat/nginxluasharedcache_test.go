package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// containerDirective gives an nginx another instance ID, as the namespaces of a container do.
const containerDirective = `init_by_lua_block {
	require "epilog.cache"
	require("epilog.clock").read_boot_id = function() return "container" end }`

// sharedCacheTest has two nginx masters with the same -p, -c and options, and so with one cache file.
type sharedCacheTest struct {
	*mapTest
	directory, firstAddress string
	secondMasterID          int
}

// startSharedCacheTest returns once the second master, which also has directive, has replaced the first one's file.
func startSharedCacheTest(t *testing.T, directive string) *sharedCacheTest {
	s := &sharedCacheTest{mapTest: startMapTest(t, "nginx"), directory: t.TempDir()}
	options := fmt.Sprintf("endpoints = {%q}", s.Nodes[0].HTTP)
	s.firstAddress = s.startLuaMaster(s.directory, "edge", options)
	s.waitForLuaRegistrations(1)
	s.RequireSuccess("put", "p/a", "before", "--wait")
	firstConfig, firstHeader := s.ReadFile("edge.conf"), s.readCacheHeader()

	address, config := s.writeLuaMasterConfig("edge", options)
	replacer := strings.NewReplacer("edge.pid", "second.pid", "server {", directive+" server {")
	s.WriteFile("edge.conf", replacer.Replace(s.ReadFile("edge.conf")))
	s.startProxy(address, "nginx", "-e", "stderr", "-p", s.directory, "-c", config)
	testcluster.WaitUntil(t, "the cache is replaced", func() bool { return s.readCacheHeader() != firstHeader })
	s.secondMasterID = readProcessIDs(t, filepath.Join(s.directory, "second.pid"))[0]
	s.WriteFile("edge.conf", firstConfig)
	return s
}

func (s *sharedCacheTest) readCacheHeader() string {
	caches, err := filepath.Glob(filepath.Join(s.directory, "epilog-rules-*", strings.Repeat("?", 32)))
	testutil.RequireNoError(s.t, err)
	content, err := os.ReadFile(caches[0])
	testutil.RequireNoError(s.t, err)
	header, _, _ := strings.Cut(string(content), "\n")
	return header
}

func TestWaitCoversLuaContainersWithOneCacheDirectory(t *testing.T) {
	s := startSharedCacheTest(t, containerDirective)
	s.waitForLuaRegistrations(2)
	for number := range 5 {
		s.RequireSuccess("put", "p/a", fmt.Sprint(number), "--wait", "--timeout", "10s")
	}

	// The other container has a worker of the same number.
	workerID := readProcessIDs(t, fmt.Sprintf("/proc/%d/task/%[1]d/children", s.secondMasterID))[2]
	testutil.RequireNoError(t, syscall.Kill(workerID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(workerID, syscall.SIGCONT) }()
	index := s.RequireCommit("put", "p/a", "last")
	s.RequireExit(9, "edge.conf#lua-", "wait", index, "--prefix", "p/", "--timeout", "1s")
}

// The second master stands for that of an aborted upgrade of nginx's binary.
func TestLuaCacheContinuesAfterItsWriterIsTerminated(t *testing.T) {
	s := startSharedCacheTest(t, "")
	testutil.RequireNoError(t, syscall.Kill(s.secondMasterID, syscall.SIGTERM))
	testcluster.WaitUntil(t, "the second master has exited", func() bool {
		_, err := os.Stat(filepath.Join(s.directory, "second.pid"))
		return err != nil
	})
	s.RequireSuccess("put", "p/a", "confirmed", "--wait")
	s.Nodes[0].Kill()
	s.reloadLuaMaster(s.directory, "", "")
	requireLuaValue(t, s.firstAddress, "p/a", "confirmed")
}
