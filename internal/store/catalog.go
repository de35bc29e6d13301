package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// catalog is the root of the store's files. Replacing its file is the commit
// point of a checkpoint, a snapshot and a migration. Its slices are never modified in place.
type catalog struct {
	// number names the directory of the generation.
	number uint64
	// checkpoints is oldest first, and never empty. The last is the base.
	checkpoints []*Manifest
	// earlierCertificates holds those that precede the base in the log, which recovery does not replay.
	earlierCertificates []loggedCertificate
	// isProvisional marks a generation that started empty beside unreadable ones. The catalog
	// file names it only from its first checkpoint, so until then the store keeps trying those.
	isProvisional bool
	// manifestReadError is the I/O error for which recovery has skipped a manifest. That may be the newest
	// one and intact, so nothing is removed unless the log continues from the base to its own end.
	manifestReadError error
	// unreadManifests holds those of the skipped manifests that may be newer than the base.
	unreadManifests []block.Hash
}

func (c *catalog) getNewestCheckpoint() *Manifest { return c.checkpoints[len(c.checkpoints)-1] }

// sealEnvelope prefixes payload with a checksum and the format version. This
// prefix is the same in every version, which tells a newer file from a damaged one.
func sealEnvelope(version byte, payload []byte) []byte {
	sealed := append([]byte{0, 0, 0, 0, version}, payload...)
	binary.LittleEndian.PutUint32(sealed, wire.Checksum(sealed[4:]))
	return sealed
}

// readEnvelope returns the format version of the file at path, and a reader of its payload.
func readEnvelope(path string) (version byte, payload *wire.Reader, err error) {
	sealed, err := os.ReadFile(path)
	if err != nil {
		return 0, nil, err
	}
	return openEnvelope(path, sealed)
}

// openEnvelope is readEnvelope for the content of the file at path.
func openEnvelope(path string, sealed []byte) (version byte, payload *wire.Reader, err error) {
	payload = wire.NewReader(sealed)
	checksum, version := payload.Uint32(), payload.Byte()
	if payload.Err() != nil || checksum != wire.Checksum(sealed[4:]) {
		return 0, nil, fmt.Errorf("verify the checksum of %s: %w", path, ErrCorrupt)
	}
	if version == 0 || version > formatVersion {
		return 0, nil, fmt.Errorf("%w %d, expected at most %d", ErrUnknownVersion, version, formatVersion)
	}
	return version, payload, nil
}

func (d disk) getManifestPath(generation uint64, hash block.Hash) string {
	return filepath.Join(d.getGenerationPath(generation, manifestsName), hash.String())
}

// writeManifest must precede the first catalog that lists manifest.
func (d disk) writeManifest(generation uint64, manifest *Manifest) error {
	if err := d.makeDirectory(d.getGenerationPath(generation, manifestsName)); err != nil {
		return err
	}
	return d.writeFile(d.getManifestPath(generation, manifest.Hash()), manifest.Encode())
}

func (d disk) readManifest(generation uint64, hash block.Hash) (*Manifest, error) {
	encoded, err := os.ReadFile(d.getManifestPath(generation, hash))
	if err != nil {
		return nil, err
	}
	if actual := block.Hash(sha256.Sum256(encoded)); actual != hash {
		return nil, fmt.Errorf("manifest %s has hash %s: %w", hash, actual, ErrCorrupt)
	}
	return DecodeManifest(encoded)
}

// writeFirstCatalog commits a generation whose only checkpoint is manifest.
func (d disk) writeFirstCatalog(generation uint64, manifest *Manifest) (catalog, error) {
	files := catalog{number: generation, checkpoints: []*Manifest{manifest}}
	if err := d.writeManifest(generation, manifest); err != nil {
		return files, err
	}
	return files, d.writeCatalog(files)
}

// writeCatalog needs no free space if the file has the content already.
func (d disk) writeCatalog(c catalog) error {
	buffer := wire.AppendList(wire.AppendUvarints(nil, c.number), c.checkpoints,
		func(buffer []byte, manifest **Manifest) []byte {
			hash := (*manifest).Hash()
			return append(buffer, hash[:]...)
		})
	buffer = wire.AppendList(buffer, c.earlierCertificates, func(buffer []byte, logged *loggedCertificate) []byte {
		return append(wire.AppendUvarints(buffer, logged.blockSequence, logged.Sequence), logged.ManifestHash[:]...)
	})
	path, sealed := d.getPath(catalogName), sealEnvelope(c.getNewestCheckpoint().GetVersion(), buffer)
	if existing, _ := os.ReadFile(path); bytes.Equal(existing, sealed) {
		return d.syncRoot()
	}
	return d.writeFile(path, sealed)
}

// readCatalog decodes a catalog and loads its manifests.
func (d disk) readCatalog(reader *wire.Reader) (catalog, error) {
	const hashSize = len(block.Hash{})
	files := catalog{number: reader.Uvarint()}
	hashes := wire.ReadList(reader, hashSize, block.ReadHash)
	files.earlierCertificates = wire.ReadList(reader, hashSize, func(reader *wire.Reader) (logged loggedCertificate) {
		logged.blockSequence, logged.Sequence = reader.Uvarint(), reader.Uvarint()
		logged.ManifestHash = block.ReadHash(reader)
		return logged
	})
	if err := reader.Finish(); err != nil {
		return files, fmt.Errorf("decode catalog: %w: %w", ErrCorrupt, err)
	}
	files, err := d.readManifests(files, hashes)
	files.unreadManifests = slices.DeleteFunc(files.unreadManifests, func(hash block.Hash) bool {
		return err == nil && slices.Index(hashes, hash) < slices.Index(hashes, files.getNewestCheckpoint().Hash())
	})
	return files, err
}

// readManifests adds at least one manifest to files, oldest first. It skips a damaged one:
// the log reaches back to the oldest checkpoint, so any of them can be the base.
func (d disk) readManifests(files catalog, hashes []block.Hash) (catalog, error) {
	var manifests []*Manifest
	damage := ErrCorrupt
	for _, hash := range hashes {
		if manifest, err := d.readManifest(files.number, hash); err == nil {
			manifests = append(manifests, manifest)
		} else if damage = err; !isDamage(err) {
			return files, err
		} else if isReadFailure(err) {
			files.manifestReadError, files.unreadManifests = err, append(files.unreadManifests, hash)
		}
	}
	if len(manifests) == 0 {
		return files, fmt.Errorf("none of %d manifests is intact: %w", len(hashes),
			cmp.Or(files.manifestReadError, damage))
	}
	slices.SortFunc(manifests, func(a, b *Manifest) int { return a.Position.Compare(b.Position) })
	files.checkpoints = manifests
	return files, nil
}

// checkUnreadManifests returns manifestReadError unless certificates prove that g has passed all unreadManifests.
// The end of the log proves nothing: damage that a checkpoint covers may have shortened it.
func (g *generation) checkUnreadManifests() error {
	for _, hash := range g.unreadManifests {
		isPassed := func(logged loggedCertificate) bool {
			return logged.ManifestHash == hash && logged.Sequence <= g.head.Sequence
		}
		if hash != checkpoint.NewOriginManifest().Hash() && !slices.ContainsFunc(g.certificates, isPassed) {
			return g.manifestReadError
		}
	}
	return nil
}

// changeFiles calls change while holding filesMutex, unless g was closed.
func (s *Store) changeFiles(g *generation, change func() error) error {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	if g.isClosed() {
		return ErrClosed
	}
	return change()
}

// commitCatalog writes next while g is current. restoreCatalog undoes a failed call. The caller holds filesMutex.
func (s *Store) commitCatalog(g *generation, next catalog) error {
	if g.isUncommitted() {
		if err := s.restoreCatalog(g); err != nil {
			return err
		}
		if err := s.disk.visitGenerationsBefore(g.number, s.disk.retainGeneration); err != nil {
			return err
		}
		if err := s.disk.linkKeptCatalog(); err != nil {
			return err
		}
	}
	err := s.disk.writeCatalog(next)
	g.hasUnknownCatalog.Store(err != nil)
	if err == nil && g.isUncommitted() {
		_ = s.disk.removeAll(s.disk.getPath(keptCatalogName)) // Otherwise the next start removes it.
	}
	return err
}

// replaceCatalog makes next durable, publishes it with its opened base, and removes
// the files that it made obsolete. The caller holds filesMutex.
func (s *Store) replaceCatalog(g *generation, next catalog, nextBase *checkpoint.Base) error {
	// next may omit a checkpoint because a later one is certified, so that certificate must survive a power loss.
	if err := g.syncLog(); err != nil {
		return err
	}
	if err := s.commitCatalog(g, next); err != nil {
		return err
	}
	g.liveChunks.Store(new(listChunks(next.checkpoints...)))
	s.applyMutex.Lock()
	g.base, g.checkpoints, g.earlierCertificates = nextBase, next.checkpoints, next.earlierCertificates
	sequence := nextBase.Position.Sequence
	g.layers = slices.DeleteFunc(g.layers, func(layer stackedLayer) bool { return layer.firstSequence <= sequence })
	g.marks = slices.DeleteFunc(g.marks, func(mark checkpointMark) bool { return mark.position.Sequence <= sequence })
	g.values.Release(sequence)
	for _, certificate := range g.certificates {
		if certificate.Sequence == sequence {
			g.checkCertificate(certificate)
		}
	}
	g.publishView()
	s.applyMutex.Unlock()

	return s.disk.removeUnlistedFiles(next)
}

// restoreCatalog ensures that the catalog on disk is that of g, or of the kept generation while g is
// uncommitted. The caller holds filesMutex.
func (s *Store) restoreCatalog(g *generation) (err error) {
	switch {
	case !g.hasUnknownCatalog.Load():
		return nil
	case g.isUncommitted():
		err = s.disk.restoreKeptCatalog()
	default:
		err = s.disk.writeCatalog(g.catalog)
	}
	g.hasUnknownCatalog.Store(err != nil)
	return err
}

// removeUncommittedFiles removes what a failed checkpoint has left. The caller holds filesMutex.
func (s *Store) removeUncommittedFiles(g *generation) error {
	if err := s.restoreCatalog(g); err != nil {
		return err
	}
	return s.disk.removeUnlistedFiles(g.catalog)
}

// removeUnlistedFiles removes the chunks and manifests that files does not list.
// It must not run while a checkpoint is being written.
func (d disk) removeUnlistedFiles(files catalog) error {
	isListed := map[string]bool{}
	for _, manifest := range files.checkpoints {
		isListed[d.getManifestPath(files.number, manifest.Hash())] = true
	}
	return errors.Join(d.removeChunksExcept(d.getChunkDirectory(files.number), listChunks(files.checkpoints...)),
		d.removeEntries(d.getGenerationPath(files.number, manifestsName),
			func(path string) bool { return !isListed[path] }))
}
