package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const followerCount = 4

// withFollowers adds the followers of describeFollowers, which join once the load runs.
func (s Scenario) withFollowers() Scenario {
	s.hasFollowers = true
	return s
}

// describeFollowers lays out two chains. An arrow points to an upstream, and the first is preferred:
//
//	follower-2 -> follower-1 -> replica-3, replica-1
//	follower-4 -> follower-3 -> replica-2, replica-1
//	follower-4 -> follower-1
//
// The scenarios without followers take out replica-2 and replica-3, and run their commands at replica-1.
func (r *run) describeFollowers() {
	first := r.describeFollower(r.replicas[2], r.replicas[0])
	r.describeFollower(first)
	third := r.describeFollower(r.replicas[1], r.replicas[0])
	r.describeFollower(third, first)
}

func (r *run) describeFollower(upstreams ...*node) *node {
	n := r.describeNode("follower", len(r.followers)+1)
	n.upstreams = upstreams
	var addresses []string
	for _, upstream := range upstreams {
		addresses = append(addresses, upstream.HTTP)
	}
	n.Command = append(n.Command, "--name", n.Name, "--data-dir", n.DataDirectory, "--token-file",
		r.getTokenPath(n), "--tls-ca", r.getCertificatePath(), "--upstream", strings.Join(addresses, ","))
	r.followers = append(r.followers, n)
	return n
}

// getTokenPath is outside the follower's directory, so that no disk fault reaches the token.
func (r *run) getTokenPath(n *node) string { return filepath.Join(r.Directory, n.Name+".token") }

// joinFollowers starts the followers under load, and adds their clients to the workload.
func (r *run) joinFollowers() {
	for _, n := range r.followers {
		r.requireNoError(os.WriteFile(r.getTokenPath(n), []byte(r.token), 0o600))
	}
	r.workload.AddEndpoints(r.installNodes(r.followers...))
	r.startNodes(r.followers...)
	r.waitForRecovery(r.followers...)
}

// listChainHeads returns the followers whose upstreams are replicas.
func (r *run) listChainHeads() []*node { return []*node{r.followers[0], r.followers[2]} }

// listChainTails returns the followers whose upstreams are followers.
func (r *run) listChainTails() []*node { return excludeNodes(r.followers, r.listChainHeads()...) }

func listPreferredUpstreams(followers []*node) (upstreams []*node) {
	for _, n := range followers {
		upstreams = append(upstreams, n.upstreams[0])
	}
	return upstreams
}

// waitForPreferredUpstreams makes sure that the next fault of an upstream hits a stream.
func (r *run) waitForPreferredUpstreams(followers ...*node) {
	for _, n := range followers {
		expected := []struct{ Name string }{{n.upstreams[0].Name}}
		r.waitUntil(recoveryTimeout, n.Name+" follows "+expected[0].Name, func() bool {
			return slices.Equal(r.getStatus(n).Parents, expected)
		})
	}
}
