package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
)

// The tests in this file must not be parallel; see powerloss.InjectErrors.

// openProvisionalStore returns a provisional store whose kept generation holds all of m, and is readable again.
func openProvisionalStore(t *testing.T) (s *Store, m *model) {
	m, s = newModel(3), openStore(t, Options{Directory: t.TempDir(), Voter: true})
	addCertifiedCheckpoint(t, s, m, 10)
	m.extendLog(5, false)
	applyLog(t, s, m)
	restore := damageFiles(t, s.options.Directory, "*/manifests/*", damageByName["unreadable"])
	s = reopenStore(t, s)
	restore()
	requireEqual(t, "IsProvisional", s.IsProvisional(), true)
	return s, m
}

// checkKeptGeneration requires that both a restart and the scrubber of s recover all of m.
func checkKeptGeneration(t *testing.T, s *Store, m *model) {
	_, _ = s.Sync() // It restores the catalog, and fails if the provisional log is damaged.
	restarted := openStore(t, Options{Directory: copyDirectory(t, s.options.Directory)})
	requireEqual(t, "sequence after a restart", restarted.Head().Sequence, m.chain.Head.Sequence)
	runScrubSteps(t, &scrubber{store: s})
	requireEqual(t, "sequence without a restart", s.Head().Sequence, m.chain.Head.Sequence)
	checkHead(t, s, m)
	checkHead(t, reopenStore(t, s), m)
}

func TestResumeLosesNothingAfterAFailedDiskCall(t *testing.T) {
	// runResume passes the number of each call to isFailed.
	runResume := func(t *testing.T, isFailed func(int, powerloss.Call, func() []string) bool) {
		s, m := openProvisionalStore(t)
		callCount := 0
		powerloss.InjectErrors(t, func() { _ = (&scrubber{store: s}).runStep(t.Context()) },
			func(call powerloss.Call, getStack func() []string) syscall.Errno {
				if strings.HasPrefix(call.Path, s.options.Directory) {
					if callCount++; isFailed(callCount, call, getStack) {
						return syscall.EIO
					}
				}
				return 0
			})
		checkKeptGeneration(t, s, m)
	}
	firstCalls := map[string]int{}
	runResume(t, func(number int, call powerloss.Call, getStack func() []string) bool {
		lines := slices.DeleteFunc(getStack(), func(line string) bool { return !strings.Contains(line, "/store/") })
		if stack := call.Name + " " + strings.Join(lines, " "); firstCalls[stack] == 0 {
			firstCalls[stack] = number
		}
		return false
	})
	for stack, first := range firstCalls {
		t.Run("one call", func(t *testing.T) {
			t.Log(stack)
			runResume(t, func(number int, _ powerloss.Call, _ func() []string) bool { return number == first })
		})
		t.Run("every later call", func(t *testing.T) {
			t.Log(stack)
			runResume(t, func(number int, _ powerloss.Call, _ func() []string) bool { return number >= first })
		})
	}
}

func TestFailedCatalogWriteOfAProvisionalStoreRestoresTheKeptCatalog(t *testing.T) {
	for name, commit := range map[string]func(*testing.T, *Store) error{
		"resume": func(t *testing.T, s *Store) error {
			return s.resumeKeptGeneration(t.Context(), s.generation.Load())
		},
		"checkpoint": func(t *testing.T, s *Store) error { return writeCheckpoints(t.Context(), s) },
	} {
		for _, fault := range []string{"rename", "sync", "sync without a catalog"} {
			t.Run(name+", "+fault, func(t *testing.T) {
				s, m := openProvisionalStore(t)
				for _, next := range m.blocks[:len(m.blocks)-1] {
					requireNoError(t, s.Apply(next))
				}
				if fault == "sync without a catalog" {
					requireNoError(t, os.Remove(s.disk.getPath(catalogName)))
				}
				var err error
				hasRenamed := false
				powerloss.InjectErrors(t, func() { err = commit(t, s) },
					func(call powerloss.Call, _ func() []string) syscall.Errno {
						hasRenamed = hasRenamed || call.Name == "rename" && filepath.Dir(call.Path) == s.disk.root
						if hasRenamed && strings.HasPrefix(fault, call.Name) {
							return syscall.EIO
						}
						return 0
					})
				requireEqual(t, "the commit fails", errors.Is(err, syscall.EIO), true)
				checkKeptGeneration(t, s, m)
			})
		}
	}
}

func TestRepairOfAProvisionalStoreKeepsTheKeptGeneration(t *testing.T) {
	s, m := openProvisionalStore(t)
	requireNoError(t, s.Apply(m.blocks[0]))
	for range 2 {
		damaged := s.generation.Load()
		damaged.health.reportDamage(syscall.EIO) // As after a failed sync.
		requireNoError(t, s.repairLocally(t.Context(), damaged))
	}
	durable, err := s.Sync()
	requireNoError(t, errors.Join(err, s.CheckIntegrity()))
	requireEqual(t, "durable position", durable, block.Origin)
	requireEqual(t, "generation count", len(listFiles(t, s.options.Directory, "generation-*")), 2)
	checkKeptGeneration(t, s, m)
}

func TestOtherDamageDoesNotHideTheReadErrorOfAManifest(t *testing.T) {
	for _, isCatalogCorrupt := range []bool{false, true} {
		s := openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 1000 * time.Hour})
		newest := addCertifiedCheckpoint(t, s, newModel(3), 10).Manifest
		for _, manifest := range s.generation.Load().checkpoints {
			if path := s.disk.getManifestPath(firstGeneration, manifest.Hash()); manifest.Hash() == newest.Hash() {
				damageByName["corrupt"](t, path)
			} else {
				damageByName["unreadable"](t, path)
			}
		}
		if isCatalogCorrupt {
			damageByName["corrupt"](t, s.disk.getPath(catalogName))
		}
		requireEqual(t, "the error is EIO", errors.Is(reopenStore(t, s).GetStartReadError(), syscall.EIO), true)
	}
}

func TestProvisionalStoreCopiesACatalogThatItCannotLink(t *testing.T) {
	s, m := openProvisionalStore(t)
	var err error
	powerloss.InjectErrors(t, func() { err = s.resumeKeptGeneration(t.Context(), s.generation.Load()) },
		func(call powerloss.Call, _ func() []string) syscall.Errno {
			if call == (powerloss.Call{Name: "link", Path: s.disk.getPath(catalogName)}) {
				return syscall.EPERM
			}
			return 0
		})
	requireNoError(t, err)
	checkHead(t, s, m)
}
