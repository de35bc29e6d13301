package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// nextAuthorityDirectory holds the new authority while a rotation is under way.
const nextAuthorityDirectory = "next-ca"

// Certificate describes a certificate file.
type Certificate struct {
	Name string `json:"name"`
	// Role is "voter", "replica" or "authority".
	Role      string    `json:"role"`
	Issuer    string    `json:"issuer"`
	ExpiresAt time.Time `json:"expires_at"`
	Path      string    `json:"path"`
}

// ListCertificates describes the certificates in a deployment directory or in
// one bundle. It reads no private key.
func ListCertificates(directory string) ([]Certificate, error) {
	paths := []string{auth.AuthorityFile, auth.NodeFile}
	if names, err := listBundles(directory); err == nil {
		paths = []string{auth.AuthorityFile}
		for _, name := range names {
			paths = append(paths, filepath.Join(NodesDirectory, name, auth.NodeFile))
		}
	}
	var all []Certificate
	for _, path := range paths {
		certificates, err := readCertificates(filepath.Join(directory, path))
		if err != nil {
			return nil, err
		}
		all = append(all, certificates...)
	}
	return all, nil
}

// readCertificates returns at least one certificate.
func readCertificates(path string) (certificates []Certificate, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all, err := auth.ParseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	for _, parsed := range all {
		role := strings.Join(parsed.Subject.OrganizationalUnit, ",")
		if parsed.IsCA {
			role = "authority"
		}
		certificates = append(certificates, Certificate{
			Name: parsed.Subject.CommonName, Role: role, Issuer: parsed.Issuer.CommonName,
			ExpiresAt: parsed.NotAfter, Path: path,
		})
	}
	return certificates, nil
}

func listBundles(directory string) ([]string, error) {
	children, err := os.ReadDir(filepath.Join(directory, NodesDirectory))
	var names []string
	for _, child := range children {
		if child.IsDir() {
			names = append(names, child.Name())
		}
	}
	return names, err
}

func (d *Deployment) issueCredentials(subject auth.Subject) error {
	credentials, err := d.authority.Renew(subject)
	if err != nil {
		return err
	}
	return credentials.Save(BuildPath(d.directory, subject.Name))
}

// RenewCertificates replaces the keys and certificates in the bundles of names,
// or in every bundle if names is empty. It returns the number of bundles. With
// admitsVoters, a node that does not list such a voter takes it for one that has just been added.
func (d *Deployment) RenewCertificates(names []string, admitsVoters bool) (int, error) {
	all, err := listBundles(d.directory)
	if err != nil {
		return 0, err
	}
	if len(names) == 0 {
		names = all
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names {
		if !slices.Contains(all, name) {
			return 0, fmt.Errorf("%s has no bundle called %q", d.directory, name)
		}
	}
	return len(names), runConcurrently(names, func(name string) error {
		subject, err := auth.ReadSubject(BuildPath(d.directory, name))
		if err != nil {
			return err
		} else if subject.Name != name { // The bundle is a copy of another node's.
			subject = auth.Subject{Name: name, Role: subject.Role}
		}
		if admitsVoters {
			subject.IssuedAt, subject.AdmittedAt = time.Time{}, time.Time{}
		}
		return d.issueCredentials(subject)
	})
}

// certifyAdmission records, in the certificate of the voter called name, that its addition is committed. Unless
// revokedBefore is zero, it also records that no removal up to then applies at the result of fetchIndex.
// The key and the issue time stay the same.
func (d *Deployment) certifyAdmission(name string, revokedBefore time.Time, fetchIndex func() uint64) error {
	credentials, err := auth.LoadCredentials(BuildPath(d.directory, name))
	if err != nil {
		return err
	}
	subject := credentials.GetSubject()
	if subject.AdmittedAt.Equal(system.NotAdmitted) {
		subject.AdmittedAt = time.Time{}
	}
	if revokedBefore.After(subject.ReadmittedAfter) {
		subject.ReadmittedAfter, subject.ReadmissionIndex = revokedBefore, fetchIndex()
	}
	if subject == credentials.GetSubject() {
		return nil
	}
	if credentials, err = d.authority.Recertify(credentials, subject); err != nil {
		return err
	}
	return credentials.Save(BuildPath(d.directory, name))
}

// ReadIssueTime returns when the certificate in the bundle of name was issued.
func (d *Deployment) ReadIssueTime(name string) (time.Time, error) {
	credentials, err := auth.LoadCredentials(BuildPath(d.directory, name))
	if err != nil {
		return time.Time{}, err
	}
	return credentials.IssuedAt(), nil
}

// PrepareRotation is the first stage of replacing the authority: it creates the
// next one and makes every bundle trust both. Each stage is safe to repeat.
func (d *Deployment) PrepareRotation() error {
	nextDirectory := filepath.Join(d.directory, nextAuthorityDirectory)
	if !pathExists(filepath.Join(nextDirectory, auth.AuthorityFile)) {
		next, err := d.authority.NewSuccessor()
		if err != nil {
			return err
		}
		if err := next.Save(nextDirectory); err != nil {
			return err
		}
	}
	trusted, next, err := d.readRotationFiles(auth.AuthorityFile)
	if err != nil {
		return err
	}
	if !bytes.Contains(trusted, next) {
		trusted = append(trusted, next...)
	}
	return d.writeTrustedAuthorities(trusted)
}

// ActivateRotation is the second stage: the next authority reissues every
// certificate.
func (d *Deployment) ActivateRotation() error {
	trusted, next, err := d.readRotationFiles(auth.AuthorityFile)
	if err != nil || !bytes.Contains(trusted, next) {
		return errors.New("no rotation is prepared; run `epilog cert rotate-ca prepare` first")
	}
	_, nextKey, err := d.readRotationFiles(auth.AuthorityKeyFile)
	if err != nil {
		return err
	}
	if err := fsutil.WriteFileAtomic(filepath.Join(d.directory, auth.AuthorityKeyFile), nextKey, 0o600); err != nil {
		return err
	}
	if d.authority, err = auth.LoadAuthority(d.directory); err != nil {
		return err
	}
	_, err = d.RenewCertificates(nil, false)
	return err
}

// FinishRotation is the last stage: every bundle trusts only the new authority.
func (d *Deployment) FinishRotation() error {
	nextDirectory := filepath.Join(d.directory, nextAuthorityDirectory)
	next, err := readCertificates(filepath.Join(nextDirectory, auth.AuthorityFile))
	if err != nil {
		return fmt.Errorf("no rotation is under way: %w", err)
	}
	certificates, err := ListCertificates(d.directory)
	if err != nil {
		return err
	}
	for _, certificate := range certificates {
		if certificate.Role != "authority" && certificate.Issuer != next[0].Name {
			return fmt.Errorf(
				"the certificate of %s is still from the old authority; run `epilog cert rotate-ca activate` first",
				certificate.Name)
		}
	}
	_, trusted, err := d.readRotationFiles(auth.AuthorityFile)
	if err != nil {
		return err
	}
	if err := d.writeTrustedAuthorities(trusted); err != nil {
		return err
	}
	return os.RemoveAll(nextDirectory)
}

// readRotationFiles returns the current and the next authority's file called name.
func (d *Deployment) readRotationFiles(name string) (current, next []byte, err error) {
	current, currentErr := os.ReadFile(filepath.Join(d.directory, name))
	next, nextErr := os.ReadFile(filepath.Join(d.directory, nextAuthorityDirectory, name))
	return current, next, errors.Join(currentErr, nextErr)
}

// writeTrustedAuthorities writes the deployment's own file last, so that its
// content shows that every bundle has been updated.
func (d *Deployment) writeTrustedAuthorities(content []byte) error {
	names, err := listBundles(d.directory)
	if err != nil {
		return err
	}
	err = runConcurrently(names, func(name string) error {
		return writeIfChanged(filepath.Join(BuildPath(d.directory, name), auth.AuthorityFile), content)
	})
	if err != nil {
		return err
	}
	if err := writeIfChanged(filepath.Join(d.directory, auth.AuthorityFile), content); err != nil {
		return err
	}
	d.authority, err = auth.LoadAuthority(d.directory)
	return err
}
