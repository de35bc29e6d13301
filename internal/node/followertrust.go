package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// followerTrust holds a follower's cluster, and the authorities whose voters may sign its blocks.
//
// The first stream binds the data directory to a cluster for good. The authorities may change with each stream,
// because a rotation replaces them and a follower has no bundle through which it could learn of that. So by default a
// follower believes its upstream, which TLS has authenticated, about the authorities. With authorityFile it does not.
type followerTrust struct {
	dataDirectory, authorityFile string
	clusterID                    atomic.Value
	// authorities is nil until the first stream, unless there is an authorityFile.
	authorities atomic.Pointer[auth.Authorities]
}

func loadFollowerTrust(dataDirectory, authorityFile string) (*followerTrust, error) {
	t := &followerTrust{dataDirectory: dataDirectory, authorityFile: authorityFile}
	clusterID, err := readClusterID(dataDirectory)
	t.clusterID.Store(clusterID)
	if err == nil && authorityFile != "" {
		err = t.acceptAuthorities(nil)
	}
	return t, err
}

func (t *followerTrust) getClusterID() string { return t.clusterID.Load().(string) }

// acceptAuthorities takes the certificates that an upstream has sent, or reads authorityFile again in their place.
func (t *followerTrust) acceptAuthorities(encoded []byte) (err error) {
	origin := "the upstream"
	if t.authorityFile != "" {
		origin = t.authorityFile
		if encoded, err = os.ReadFile(t.authorityFile); err != nil {
			return err
		}
	}
	authorities, err := auth.ParseAuthorities(encoded)
	if err != nil {
		return fmt.Errorf("read the authorities of %s: %w", origin, err)
	}
	switch own, offered := t.getClusterID(), authorities.GetClusterID(); {
	case offered == "":
		return fmt.Errorf("%s holds no authority of an Epilog cluster", origin)
	case own == "":
		if err := checkCluster(t.dataDirectory, offered); err != nil {
			return err
		}
		t.clusterID.Store(offered)
	case own != offered:
		return fmt.Errorf("data directory %s belongs to cluster %s, but %s to cluster %s; use another directory or "+
			"empty it", t.dataDirectory, own, origin, offered)
	}
	// The current ones remember which keys they have endorsed.
	if current := t.authorities.Load(); current == nil || !bytes.Equal(current.Encode(), authorities.Encode()) {
		t.authorities.Store(authorities)
	}
	return nil
}

// reloadAuthorityFile makes the removal of an authority take effect on a stream that stays open.
func (t *followerTrust) reloadAuthorityFile(context.Context) error {
	if t.authorityFile == "" {
		return nil
	}
	return t.acceptAuthorities(nil)
}

// getFingerprint identifies the loaded content of authorityFile. It is apitypes.NoCredentials without one.
func (t *followerTrust) getFingerprint() string {
	if t.authorityFile == "" {
		return apitypes.NoCredentials
	}
	return t.authorities.Load().GetFingerprint()
}

// VerifyBlock implements block.Verifier.
func (t *followerTrust) VerifyBlock(signed *block.Block) error {
	authorities := t.authorities.Load()
	if authorities == nil {
		return errors.New("the upstream has not named the cluster's authorities")
	}
	return authorities.VerifyBlock(signed)
}
