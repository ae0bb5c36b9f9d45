package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"
)

const (
	protobufContentType = "application/x-protobuf"
	maxErrorTextSize    = 4 << 10
)

// StatusError is an HTTP error response. A handler returns one to choose the
// status code, and Call returns one for any status but 200.
type StatusError struct {
	Code    int
	Message string
}

func (e *StatusError) Error() string { return e.Message }

// NewStatusError formats a StatusError.
func NewStatusError(code int, format string, arguments ...any) error {
	return &StatusError{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// HasStatus reports whether err wraps a StatusError with the given code.
func HasStatus(err error, code int) bool {
	status, isStatus := errors.AsType[*StatusError](err)
	return isStatus && status.Code == code
}

// NewHandler adapts serve to HTTP. Request bodies above maxRequestSize are refused.
func NewHandler[Request any, RequestPointer interface {
	*Request
	proto.Message
}, Response proto.Message](maxRequestSize int, serve func(context.Context, RequestPointer) (Response, error)) http.Handler {
	computeResponse := func(request *http.Request) ([]byte, error) {
		message := RequestPointer(new(Request))
		if err := readBody(request.Body, message, maxRequestSize); err != nil {
			return nil, NewStatusError(http.StatusBadRequest, "read request: %v", err)
		}
		response, err := serve(request.Context(), message)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(response)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		encoded, err := computeResponse(request)
		if err != nil {
			WriteError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", protobufContentType)
		_, _ = writer.Write(encoded) // the client detects a truncated response
	})
}

// WriteError answers with the text of err, and with status 500 unless err wraps a StatusError.
func WriteError(writer http.ResponseWriter, err error) {
	code := http.StatusInternalServerError
	if status, isStatus := errors.AsType[*StatusError](err); isStatus {
		code = status.Code
	}
	http.Error(writer, err.Error(), code)
}

// Call posts request to the result of NewHandler at address (HOST:PORT) and path, and
// decodes up to maxResponseSize bytes into response.
func (d *Dialer) Call(ctx context.Context, address, path string, request, response proto.Message, maxResponseSize int) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode request for %s: %w", path, err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", protobufContentType)
	httpResponse, err := d.httpClient.Do(httpRequest)
	if err != nil {
		return errors.Unwrap(err) // always a *url.Error, whose URL means nothing to a user
	}
	defer httpResponse.Body.Close()
	if err := CheckResponse(httpResponse); err != nil {
		return err
	}
	if err := readBody(observeProgress(ctx, httpResponse.Body), response, maxResponseSize); err != nil {
		return fmt.Errorf("read response of %s%s: %w", address, path, err)
	}
	return nil
}

// OpenResponse returns the body of a successful GET request, which the caller closes.
func (d *Dialer) OpenResponse(ctx context.Context, address, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := d.httpClient.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // always a *url.Error, whose URL means nothing to a user
	}
	if err := CheckResponse(response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return observeProgress(ctx, response.Body), nil
}

// CheckResponse returns a StatusError with the response's text unless its status is 200.
func CheckResponse(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorTextSize)) // partial text is still useful
	// The text reaches the operator's terminal, so it must hold no escape sequences.
	message := strings.Join(strings.FieldsFunc(string(text), unicode.IsControl), " ")
	if message == "" {
		message = http.StatusText(response.StatusCode)
	}
	return &StatusError{Code: response.StatusCode, Message: message}
}

func readBody(body io.Reader, message proto.Message, maxSize int) error {
	encoded, err := io.ReadAll(io.LimitReader(body, int64(maxSize)+1))
	if err != nil {
		return err
	}
	if len(encoded) > maxSize {
		return fmt.Errorf("message exceeds the limit of %d bytes", maxSize)
	}
	return DecodeMessage(encoded, message)
}
