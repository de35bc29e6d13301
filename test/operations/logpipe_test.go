package operations

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// A voter logs from Raft's loop when it is elected.
func TestVoterLeadsAlthoughItsLogIsBlockedOrClosed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	voter, pipePath := cluster.Nodes[0], filepath.Join(t.TempDir(), "log")
	testutil.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	pipe, err := syscall.Open(pipePath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	pipeFile := os.NewFile(uintptr(pipe), pipePath)
	defer pipeFile.Close()
	voter.Stop()
	voter.Command = append([]string{"sh", "-c", `exec "$@" 2>"$0"`, pipePath}, voter.Command...)
	testcluster.StartNodes(t, voter)
	electVoter := func() {
		for _, name := range []string{cluster.Nodes[1].Name, voter.Name} {
			testcluster.WaitUntil(t, name+" leads", func() bool {
				return cluster.RunCommand("member", "transfer", name).ExitCode == 0
			})
		}
		cluster.RequireCommit("put", "key", "value", "--endpoints", voter.HTTP)
	}

	for !errors.Is(err, syscall.EAGAIN) {
		_, err = syscall.Write(pipe, []byte{'\n'})
	}
	electVoter()
	testutil.RequireNoError(t, pipeFile.Close())
	electVoter()
}
