package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/devcluster"
)

const scopePrefix, scopeDivisor = "shop/", 50

var memoryPattern = regexp.MustCompile(`(VmHWM|VmRSS|RssAnon|RssFile|RssShmem):\s+\d+ kB`)

func printMemory(phase string, node *devcluster.Node) {
	fields := memoryPattern.FindAllString(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)))), -1)
	fmt.Printf("%s: %s\n", phase, strings.Join(strings.Fields(strings.Join(fields, ", ")), " "))
}

// measureScopedFollower loads only the keys of the scope, since no others reach the follower.
func measureScopedFollower(
	ctx context.Context, cluster *devcluster.Cluster, connect func(*devcluster.Node) *client.Client,
) {
	voter := connect(cluster.Nodes[0])
	var txn client.Txn
	for row := uint64(0); row < data.KeyCount; row += scopeDivisor {
		if txn.Ops = append(txn.Ops, buildPut(row, 0)); len(txn.Ops) == 2000 {
			must(voter.Txn(ctx, txn))
			txn.Ops = nil
		}
	}
	must(voter.AddSites(ctx, []client.Site{{Name: "shop", IsFollower: true, Prefixes: []string{scopePrefix}}}))
	tokenPath := filepath.Join(cluster.Directory, "token")
	check(os.WriteFile(tokenPath, []byte(must(voter.CreateToken(ctx, client.Token{Name: "tills", Join: "shop"})).Secret), 0o600))
	go writeLoad(ctx, voter)
	time.Sleep(3 * time.Second)

	follower := &devcluster.Node{Name: "till", HTTP: "127.0.0.1:8000", LogPath: filepath.Join(cluster.Directory, "till.log")}
	follower.Command = []string{
		*executable, "follower", "--name", follower.Name, "--upstream", cluster.Nodes[1].HTTP, "--token-file", tokenPath,
		"--data-dir", filepath.Join(cluster.Directory, "till"), "--http", follower.HTTP,
	}
	startTime := time.Now()
	check(follower.Start())
	defer follower.Kill()
	check(follower.WaitReady(ctx))
	printMemory(fmt.Sprintf("ready after %.2f s", time.Since(startTime).Seconds()), follower)
	fmt.Printf("cores: %.3f\n", measureCores(follower))
	printMemory("after the load", follower)
	saveProfile(follower, cluster.AdminToken, "heap", "")
	keyCount := 0
	for _, err := range connect(follower).Scan(ctx, scopePrefix) {
		check(err)
		keyCount++
	}
	printMemory(fmt.Sprintf("after a scan of %d keys", keyCount), follower)
}
