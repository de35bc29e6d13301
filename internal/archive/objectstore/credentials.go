package objectstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	// processTimeout is the limit that AWS's libraries give a credential_process.
	processTimeout = time.Minute
	// defaultCredentialLifetime applies to credentials without an expiration, so a replaced file takes effect.
	defaultCredentialLifetime = time.Minute
)

var errNoCredentials = errors.New("S3 needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or " +
	"AWS_SHARED_CREDENTIALS_FILE")

// credentialProvider reads the environment, and else the profile. Unlike the library's chain of providers it
// returns each failure, where that would send the archive's values without a signature.
type credentialProvider struct{ credentials.Expiry }

func (p *credentialProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

func (p *credentialProvider) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	value, err := new(credentials.EnvAWS).RetrieveWithCredContext(cc)
	if value.AccessKeyID == "" {
		if command := findCredentialProcess(); command != "" {
			value, err = runCredentialProcess(command)
		} else if value, err = new(credentials.FileAWSCredentials).RetrieveWithCredContext(cc); err != nil {
			err = fmt.Errorf("%w: %w", errNoCredentials, err)
		}
	}
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		err = errNoCredentials
	}
	if err == nil {
		p.SetExpiration(cmp.Or(value.Expiration, time.Now().Add(defaultCredentialLifetime)),
			credentials.DefaultExpiryWindow)
	}
	return value, err
}

// findCredentialProcess returns "" unless the profile gets its credentials from a command. The library reads the
// other kinds of profile, and reports an unreadable file. It would split a command at each space.
func findCredentialProcess() string {
	home, _ := os.UserHomeDir()
	profile, settings := cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	configPath := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config"))
	credentialsPath := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials"))
	readSection := func(path, section string) {
		options := ini.LoadOptions{
			PreserveSurroundedQuote: true, SpaceBeforeInlineComment: true, AllowNestedValues: true,
		}
		if file, err := ini.LoadSources(options, path); err == nil {
			maps.Copy(settings, file.Section(section).KeysHash())
		}
	}
	if profile == "default" {
		readSection(configPath, profile)
	}
	readSection(configPath, "profile "+profile)
	readSection(credentialsPath, profile)
	if settings["aws_access_key_id"] != "" || settings["sso_role_name"] != "" {
		return ""
	}
	return settings["credential_process"]
}

// runCredentialProcess uses the shell, as AWS's Go library does. An error omits the arguments, which may be secret.
func runCredentialProcess(command string) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), processTimeout)
	defer cancel()
	var stderr strings.Builder
	process := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	process.Stderr, process.WaitDelay = &stderr, time.Second
	output, err := process.Output()
	var value credentials.Value // Its fields have the names of the output's, in another letter case.
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		err = json.Unmarshal(output, &value)
	}
	if err != nil {
		program, _, _ := strings.Cut(command, " ")
		return value, fmt.Errorf("credential_process %s: %w; its standard error: %.1000q", program, err,
			stderr.String())
	}
	value.SignerType = credentials.SignatureV4
	return value, nil
}
