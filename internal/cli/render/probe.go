package render

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// probeKeyHeader carries fingerprint.Key, which the proxy looks up in the file.
	probeKeyHeader = "Epilog-Fingerprint-Key"
	// maxProbeAnswerSize leaves room for one answer that lists the fingerprints of many files.
	maxProbeAnswerSize = 64 << 10
	// probeRequestTimeout bounds one request, and how long a proxy that has loaded the file may fail to confirm it.
	probeRequestTimeout = 2 * time.Second
	// probeInterval spaces the requests while a reload is awaited.
	probeInterval = 25 * time.Millisecond
	// handoverDuration is how long every answer must be right after a reload. The first one proves too little:
	// nginx starts its new workers 100 ms before it tells the old ones to stop accepting connections.
	handoverDuration = 250 * time.Millisecond
)

// errOtherVersion reports that the proxy answers, but not with the expected fingerprint.
var errOtherVersion = errors.New("the proxy serves another version")

// errFingerprintRemoved reports a file that the proxy could not confirm.
var errFingerprintRemoved = errors.New("a render without --probe has removed the file's fingerprint")

// probeClient opens a connection for each request, because an open one stays with the worker of an earlier
// version. It ignores HTTP_PROXY and redirects, so that only the named proxy can answer.
var probeClient = &http.Client{
	Transport: &http.Transport{DisableKeepAlives: true}, Timeout: probeRequestTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// probeProxy fails unless the answer of ProbeURL has expected.Value as one of its words.
func (f *File) probeProxy(ctx context.Context, expected fingerprint) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.ProbeURL, nil)
	if err != nil {
		return err
	}
	if expected.Key != "" {
		request.Header.Set(probeKeyHeader, expected.Key)
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxProbeAnswerSize))
	switch {
	case err != nil:
		return fmt.Errorf("read the answer of %s: %w", f.ProbeURL, err)
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s answers with status %d, expected 200", f.ProbeURL, response.StatusCode)
	case !slices.Contains(strings.Fields(string(answer)), expected.Value):
		return fmt.Errorf("%w: %s answers %.100q, expected the fingerprint %s",
			errOtherVersion, f.ProbeURL, answer, expected.Value)
	}
	return nil
}

// isNginxAnswering reports whether nginx answers at ProbeURL now.
func (f *File) isNginxAnswering(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.ProbeURL, nil)
	if err != nil {
		return false
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return containsAny(response.Header.Get("Server"), nginxNames)
}

// addRecordedFingerprint adds that of the file at path to accepted, if the file is a rendering of minIndex or later.
// Another render may replace the file before the proxy reads it, and the proxy then has every change up to minIndex.
func addRecordedFingerprint(accepted []fingerprint, path string, minIndex uint64) []fingerprint {
	state, err := readFileState(path)
	isAcceptable := err == nil && state.Index >= minIndex && state.Fingerprint.Value != ""
	if isAcceptable && !slices.Contains(accepted, state.Fingerprint) {
		return append(accepted, state.Fingerprint)
	}
	return accepted
}

// findServedFingerprint returns the one of accepted that the proxy serves, or the error for the first.
func (f *File) findServedFingerprint(ctx context.Context, accepted []fingerprint) (_ fingerprint, err error) {
	for _, expected := range accepted {
		probeErr := f.probeProxy(ctx, expected)
		if probeErr == nil {
			return expected, nil
		}
		err = cmp.Or(err, probeErr)
	}
	return fingerprint{}, err
}

// waitUntilServed returns once the proxy has answered for stableDuration only from the version of the file at path
// that installed describes, or from a later one. It succeeds at once without a ProbeURL.
func (f *File) waitUntilServed(
	ctx context.Context, path string, installed fileState, stableDuration, timeout time.Duration,
) error {
	if f.ProbeURL == "" {
		return nil
	}
	accepted, deadline := []fingerprint{installed.Fingerprint}, time.Now().Add(timeout)
	var servedSince time.Time
	for {
		accepted = addRecordedFingerprint(accepted, path, installed.Index)
		served, err := f.findServedFingerprint(ctx, accepted)
		if err != nil {
			servedSince = time.Time{}
		} else if servedSince.IsZero() {
			servedSince = time.Now()
		}
		switch {
		case err == nil && time.Since(servedSince) >= stableDuration:
			f.servedFingerprint.Store(&served)
			return nil
		case err != nil && time.Now().After(deadline):
			return stepError{apitypes.RenderProbe,
				fmt.Errorf("%s is current, but the proxy has not confirmed it within %s: %w", f.Path, timeout, err)}
		case !syncutil.Sleep(ctx, probeInterval):
			return ctx.Err()
		}
	}
}

// isServed reports whether the proxy still serves the version that it last confirmed, or a rendering of minIndex or
// later. It is true without a ProbeURL. It is safe to call during install.
func (f *File) isServed(ctx context.Context, minIndex uint64) bool {
	if f.ProbeURL == "" {
		return true
	}
	served := f.servedFingerprint.Load()
	path, err := resolveLinks(f.Path)
	if served == nil || err != nil {
		return false
	}
	_, err = f.findServedFingerprint(ctx, addRecordedFingerprint([]fingerprint{*served}, path, minIndex))
	return err == nil
}
