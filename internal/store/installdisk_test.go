package store

import (
	"context"
	"os"
	"testing"
)

func TestInstallationFirstCompactsLargeChanges(t *testing.T) {
	t.Parallel()
	m, source := newModel(3), openStore(t, Options{Directory: t.TempDir()})
	replica, voter := openStore(t, Options{Directory: t.TempDir()}),
		openStore(t, Options{Directory: t.TempDir(), Voter: true})
	for replica.LogSizeFrom(0) <= 1<<30>>testChunkSizeShift {
		m.extendLog(20, false)
		applyLog(t, replica, m)
	}
	applyLog(t, voter, m)
	oldHead, checkpoint := replica.Head(), addCertifiedCheckpoint(t, source, m, 10)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- replica.Run(ctx) }()
	defer func() {
		cancel()
		requireNoError(t, <-stopped)
	}()
	for _, target := range []*Store{replica, voter} {
		installer, _, err := transferChunks(source, target, checkpoint, nil)
		requireNoError(t, err)
		requireEqual(t, "head before the switch", target.Head(), oldHead)
		requireEqual(t, "base is at the head", target.Acquire().base.oldest == oldHead, target == replica)
		requireEqual(t, "log is trimmed", target.FirstSequence() == oldHead.Sequence, target == replica)
		checkHead(t, target, m)
		requireNoError(t, installer.Finish(t.Context(), m))
		checkHead(t, target, m)
	}
}

func TestInstallationReplacesLogThatCannotBeTrimmed(t *testing.T) {
	t.Parallel()
	m, source, replica := newModel(5), openStore(t, Options{Directory: t.TempDir()}),
		openStore(t, Options{Directory: t.TempDir()})
	m.extendLog(30, true)
	applyLog(t, replica, m)
	writePendingCheckpoint(t, replica)
	for _, path := range listFiles(t, replica.options.Directory, "*/log/*.log") {
		requireNoError(t, os.Truncate(path, 100))
	}
	installer, _, err := transferChunks(source, replica, addCertifiedCheckpoint(t, source, m, 10), nil)
	requireNoError(t, err)
	requireNoError(t, installer.Finish(t.Context(), m))
	requireEqual(t, "head", replica.Head(), source.Head())
}

// After a crash, the log may close the gap instead of the snapshot.
func TestLogContinuesAfterInterruptedLocalCheckpoint(t *testing.T) {
	t.Parallel()
	m, source := newModel(4), openStore(t, Options{Directory: t.TempDir()})
	var crashDirectories []string
	options, isCrashing := Options{Directory: t.TempDir()}, false
	options.beforeWrite = func() error {
		if isCrashing {
			crashDirectories = append(crashDirectories, copyDirectory(t, options.Directory))
		}
		return nil
	}
	s := openStore(t, options)
	addCertifiedCheckpoint(t, s, m, 30)
	m.extendLog(30, false)
	applyLog(t, s, m)
	requireEqual(t, "isPending", s.compactChanges(0), true)
	isCrashing = true
	requireNoError(t, s.writeCheckpoint(t.Context(), 1, func(int) {}))
	isCrashing = false

	expected := addCertifiedCheckpoint(t, source, m, 10).Manifest
	for _, directory := range crashDirectories {
		recovered := openStore(t, Options{Directory: directory})
		checkHead(t, recovered, m)
		applyLog(t, recovered, m)
		checkHead(t, recovered, m)
		writePendingCheckpoint(t, recovered)
		actual, _ := recovered.NewestCheckpoint()
		requireEqual(t, "manifest hash", actual.Hash(), expected.Hash())
	}
}
