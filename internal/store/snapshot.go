package store

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// ErrChunkNotFound reports a chunk of which the store has no intact copy.
var ErrChunkNotFound = errors.New("chunk not found")

// maxCertificates exceeds the number of checkpoints by which a node can lag in practice.
const maxCertificates = 64

// Checkpoint is a manifest and the signed block whose Certificate vouches for it.
type Checkpoint struct {
	Manifest    *Manifest
	Certificate *block.Block
}

// Check verifies that the certificate names the manifest. It does not verify
// the block's signature.
func (c Checkpoint) Check() error {
	body, err := c.Certificate.DecodeBody()
	if err != nil {
		return err
	}
	expected := block.CheckpointAttestation{Sequence: c.Manifest.Position.Sequence, ManifestHash: c.Manifest.Hash()}
	if body.Certificate == nil || *body.Certificate != expected {
		return fmt.Errorf("block %d does not certify manifest %s of checkpoint %d",
			c.Certificate.Sequence, expected.ManifestHash, expected.Sequence)
	}
	return nil
}

// loggedCertificate locates a certificate. Its block follows the checkpoint, so
// the log retains it for as long as the checkpoint is kept.
type loggedCertificate struct {
	block.CheckpointAttestation
	blockSequence uint64
}

func (g *generation) addCertificate(added loggedCertificate) {
	kept := g.certificates[max(0, len(g.certificates)-maxCertificates):]
	g.certificates = append(slices.Clip(kept), added)
	g.checkCertificate(added)
}

// checkCertificate reports damage if this node computed another manifest than the voters.
func (g *generation) checkCertificate(certificate loggedCertificate) {
	for _, manifest := range g.checkpoints {
		if manifest.Position.Sequence == certificate.Sequence && manifest.Hash() != certificate.ManifestHash {
			g.health.reportDamage(fmt.Errorf("checkpoint %d has manifest hash %s, but the voters certified %s: %w",
				certificate.Sequence, manifest.Hash(), certificate.ManifestHash, errCertificateMismatch))
		}
	}
}

// NewestCheckpoint returns the newest checkpoint, certified or not.
func (s *Store) NewestCheckpoint() (*Manifest, bool) {
	checkpoints := s.lockGeneration().checkpoints
	s.applyMutex.Unlock()
	if checkpoints[len(checkpoints)-1].Position == block.Origin {
		return nil, false
	}
	return checkpoints[len(checkpoints)-1], true
}

// CertifiedCheckpoint returns the newest checkpoint whose certificate is in the log.
func (s *Store) CertifiedCheckpoint() (Checkpoint, bool) {
	return s.findCertified(func(block.Hash) bool { return true })
}

// FindCheckpoint returns the certified checkpoint with manifestHash, if the store keeps it.
func (s *Store) FindCheckpoint(manifestHash block.Hash) (Checkpoint, bool) {
	return s.findCertified(func(hash block.Hash) bool { return hash == manifestHash })
}

// FindOldestCheckpoint returns the first certified checkpoint at or after minPosition.
func (s *Store) FindOldestCheckpoint(minPosition block.Position) (Checkpoint, bool) {
	checkpoints := s.lockGeneration().checkpoints
	s.applyMutex.Unlock()
	for _, manifest := range checkpoints {
		if manifest.Position.Compare(minPosition) < 0 {
			continue
		}
		if checkpoint, found := s.FindCheckpoint(manifest.Hash()); found {
			return checkpoint, true
		}
	}
	return Checkpoint{}, false
}

// GetCertificateSequence returns the sequence of the last block that certifies a checkpoint, or 0.
func (s *Store) GetCertificateSequence() uint64 {
	if certificates := s.getCertificates(); len(certificates) > 0 {
		return certificates[len(certificates)-1].blockSequence
	}
	return 0
}

func (s *Store) getCertificates() []loggedCertificate {
	defer s.applyMutex.Unlock()
	return s.lockGeneration().certificates
}

func (s *Store) findCertified(isSelected func(manifestHash block.Hash) bool) (Checkpoint, bool) {
	g := s.lockGeneration()
	checkpoints, certificates, base := g.checkpoints, g.certificates, g.base
	s.applyMutex.Unlock()
	for _, manifest := range slices.Backward(checkpoints) {
		for _, certificate := range certificates {
			if certificate.Sequence != manifest.Position.Sequence || !isSelected(certificate.ManifestHash) {
				continue
			}
			// This is polled several times a second, and a manifest grows with the store.
			hash := base.ManifestHash
			if manifest != base.Manifest {
				hash = manifest.Hash()
			}
			if hash != certificate.ManifestHash {
				continue
			}
			if logged, err := g.readBlock(certificate.blockSequence); err == nil {
				return Checkpoint{Manifest: manifest, Certificate: logged}, true
			}
		}
	}
	return Checkpoint{}, false
}

// HasChunk reports whether a checkpoint or the open Installer has a chunk.
func (s *Store) HasChunk(hash block.Hash) bool {
	if installer := s.installer.Load(); installer != nil && installer.hasChunk(hash) {
		return true
	}
	return s.generation.Load().hasChunk(hash)
}

// OpenChunk opens the file of a chunk, whose bytes are what Installer.AddChunk takes. It returns
// ErrChunkNotFound unless HasChunk holds. The bytes are not verified. The caller closes the file.
func (s *Store) OpenChunk(hash block.Hash) (file *os.File, err error) {
	err = s.useChunk(hash, func(directory string, hash block.Hash) (err error) {
		file, err = os.Open(getChunkPath(directory, hash))
		return err
	})
	return file, err
}

// useChunk calls read on a chunk of a checkpoint or, failing that, of the open Installer.
func (s *Store) useChunk(hash block.Hash, read func(directory string, hash block.Hash) error) error {
	g, err := s.generation.Load(), os.ErrNotExist
	if g.hasChunk(hash) {
		err = s.useOwnChunk(g, hash, read)
	}
	if installer := s.installer.Load(); err != nil && installer != nil && installer.hasChunk(hash) {
		err = read(installer.chunkDirectory, hash)
	}
	if isDamage(err) {
		return fmt.Errorf("read chunk %s: %w", hash, ErrChunkNotFound)
	}
	return err
}

// hasChunk reports whether a checkpoint lists the chunk, and it is not known to be damaged.
func (g *generation) hasChunk(hash block.Hash) bool {
	damage := g.chunkDamage.Load()
	return (*g.liveChunks.Load())[hash] > 0 &&
		(damage == nil || !slices.ContainsFunc(damage.chunks, func(info ChunkInfo) bool { return info.Hash == hash }))
}
