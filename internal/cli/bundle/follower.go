package bundle

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/node"
)

// AddressList is a setting that holds addresses or URLs.
type AddressList []string

// String returns l as the value of a flag.
func (l AddressList) String() string { return strings.Join(l, ",") }

// UnmarshalYAML accepts a sequence, or a string of elements separated by commas.
func (l *AddressList) UnmarshalYAML(value *yaml.Node) error {
	if value.Kind == yaml.ScalarNode {
		*l = strings.FieldsFunc(value.Value, func(r rune) bool { return r == ',' })
		return nil
	}
	return value.Decode((*[]string)(l))
}

// BuildFollowerConfig validates the settings of a follower, and converts them for node.OpenFollower.
func (c *Config) BuildFollowerConfig() (config node.FollowerConfig, err error) {
	switch {
	case len(c.Upstream) == 0:
		return config, errors.New("upstream is not set; pass --upstream with the HTTP address of a node to follow")
	case c.TokenFile == "":
		return config, errors.New("token-file is not set; pass --token-file with the file that holds the token")
	}
	config = node.FollowerConfig{
		Name: c.Name, Upstreams: c.Upstream, AuthorityFile: c.ClusterCA, Ephemeral: c.Ephemeral,
	}
	if config.GetToken, err = FollowTokenFile(c.TokenFile); err == nil {
		config.GetTLS, err = FollowClientTLS(c.TLSCA)
	}
	return config, err
}

// FollowClientTLS returns a function whose configuration trusts only the authorities in the PEM file at path, or nil
// for "". It treats a missing or invalid file, and a pipe, as FollowTokenFile does.
func FollowClientTLS(path string) (func() *tls.Config, error) {
	if path == "" {
		return nil, nil //nolint:nilnil // The system's authorities apply.
	}
	var config *tls.Config
	var loaded []byte
	return followFile(path, func() (*tls.Config, error) {
		content, err := os.ReadFile(path)
		if err != nil || config != nil && bytes.Equal(content, loaded) {
			return config, err
		}
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("--tls-ca %s holds no PEM certificate", path)
		}
		config, loaded = &tls.Config{RootCAs: roots}, content
		return config, nil
	})
}

// FollowTokenFile returns a function that reads the token at path. While the file
// is missing or empty, as during a rotation, it returns the last token. A pipe is
// read only once.
func FollowTokenFile(path string) (func() string, error) {
	return followFile(path, func() (string, error) { return ReadTokenFile(path) })
}

// followFile returns a function that gives the last successful result of read, which it calls one at a time.
func followFile[T any](path string, read func() (T, error)) (func() T, error) {
	value, err := read()
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return func() T {
		mutex.Lock()
		defer mutex.Unlock()
		if status, err := os.Stat(path); err != nil || !status.Mode().IsRegular() {
			return value
		}
		if newValue, err := read(); err == nil {
			value = newValue
		}
		return value
	}, nil
}
