//! Only `submit` and `confirmed`, with no options, no errors of the library's, and no care for signals or forks.

use std::sync::Mutex;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use evencast_client::{Submission, Target, Writer, WriterOptions};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

fn error(cause: impl ToString) -> PyErr {
    PyRuntimeError::new_err(cause.to_string())
}

/// It lets go of the interpreter only if it must wait.
fn finish<T: Send>(py: Python<'_>, runtime: &Handle, work: impl Future<Output = T> + Send) -> T {
    let mut work = std::pin::pin!(work);
    match work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => py.allow_threads(|| runtime.block_on(work)),
    }
}

#[pyclass(frozen)]
struct Publisher {
    publisher: evencast_client::Publisher,
    _writer: Option<Writer>,
    runtime: Runtime,
}

#[pymethods]
impl Publisher {
    #[new]
    fn new(endpoint: &str, writer: Option<&str>) -> PyResult<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let target = Target::new(endpoint.parse().map_err(error)?);
        let Some(name) = writer else {
            let publisher = runtime.block_on(evencast_client::Publisher::connect(target)).map_err(error)?;
            return Ok(Self { publisher, _writer: None, runtime });
        };
        let options = WriterOptions { lease: Duration::from_secs(60), standby: false };
        let writer = runtime.block_on(Writer::open(target, name.parse().map_err(error)?, options)).map_err(error)?;
        Ok(Self { publisher: evencast_client::Publisher::clone(&writer), _writer: Some(writer), runtime })
    }

    fn submit(&self, py: Python<'_>, data: &[u8]) -> Pending {
        let runtime = self.runtime.handle().clone();
        let pending = finish(py, &runtime, self.publisher.submit(Submission::new(data.to_vec())));
        Pending(Mutex::new(Some(pending)), runtime)
    }
}

#[pyclass(frozen)]
struct Pending(Mutex<Option<evencast_client::Pending>>, Handle);

#[pymethods]
impl Pending {
    fn confirmed(&self, py: Python<'_>) -> PyResult<u64> {
        let pending = self.0.lock().map_err(error)?.take().ok_or_else(|| error("it was waited for"))?;
        finish(py, &self.1, pending.confirmed()).map(|it| it.sequence).map_err(error)
    }
}

#[pymodule]
fn evencast_native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Publisher>()
}
